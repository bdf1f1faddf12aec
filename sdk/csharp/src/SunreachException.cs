using System;
using Sunreach.V1;

namespace Sunreach
{
    /// <summary>Describes a call that did not end with Outcome.Ok.</summary>
    public sealed class SunreachException : Exception
    {
        internal SunreachException(Outcome outcome, Error? detail, string key, Error? lastAttemptDetail, Exception? cause = null)
            : base(FormatMessage(outcome, detail, key), cause) =>
            (Outcome, Detail, Key, LastAttemptDetail) = (outcome, detail, key, lastAttemptDetail);

        /// <summary>The outcome over all attempts. After Unknown or Pending, a write may still take effect.</summary>
        public Outcome Outcome { get; }

        /// <summary>A stable code, such as "insufficient_funds". It is empty for Pending, and "unknown" for Unknown.</summary>
        public string Code => Detail?.Code ?? "";

        /// <summary>The explanation, with RetryAfterMs and the code's values. It is null for Pending.</summary>
        public Error? Detail { get; }

        /// <summary>The idempotency key with which to retry. It is never empty for a write.</summary>
        public string Key { get; }

        /// <summary>Why the last attempt failed. It says nothing about the effect of an unknown or pending write.</summary>
        public Error? LastAttemptDetail { get; }

        private static string FormatMessage(Outcome outcome, Error? detail, string key) =>
            $"outcome={outcome.ToString().ToLowerInvariant()}" + (key == "" ? "" : $" idempotency_key=\"{key}\"") +
            (detail == null ? ": the result is not yet decided" : $" code={detail.Code}: {detail.Message}");
    }
}
