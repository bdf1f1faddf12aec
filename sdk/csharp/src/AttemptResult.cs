using System.Linq;
using Sunreach.V1;

namespace Sunreach
{
    /// <summary>The result of one attempt, or one message of a stream.</summary>
    internal sealed class AttemptResult
    {
        // Tells the refusal of a node without a route to one shard from that of a node with a fault of its own.
        private const int MinNoRouteRetryDelayMs = 1000;

        internal AttemptResult(Outcome outcome, JsonObject? body, Error? detail = null) =>
            (Outcome, Body, Detail) = (outcome, body, detail);

        internal Outcome Outcome { get; }
        /// <summary>Null unless a node answered.</summary>
        internal JsonObject? Body { get; }
        internal Error? Detail { get; }
        internal string Code => Detail?.Code ?? "";
        internal bool IsFinal => Outcome is Outcome.Ok or Outcome.Rejected;
        internal bool IsUnserved => Outcome == Outcome.Unknown || Code == "unavailable";
        internal bool IsNoRouteRefusal => Code == "unavailable" && Detail!.RetryAfterMs >= MinNoRouteRetryDelayMs;

        internal static AttemptResult CreateUnsent() => CreateUnavailable("the call ended before it was sent");

        internal static AttemptResult CreateUnknown(string message) =>
            new AttemptResult(Outcome.Unknown, null, new Error { Code = "unknown", Message = message });

        internal static AttemptResult CreateOversized(string cause) =>
            new AttemptResult(Outcome.Error, null, new Error { Code = "invalid_argument", Message = $"the request's URL or headers are too long ({cause}); a node accepts 16 KiB" });

        /// <summary>Describes an attempt that got no answer and certainly has no effect.</summary>
        internal static AttemptResult CreateUnavailable(string message) =>
            new AttemptResult(Outcome.Refused, null, new Error { Code = "unavailable", Message = message });

        /// <summary>Classifies a WriteResponse or the body of an error. One that is not a node's, such as a proxy's, is unknown.</summary>
        internal static AttemptResult FromResponse(JsonObject body)
        {
            var outcome = Codecs.Outcome.Decode(body.GetString("outcome"));
            return outcome == Outcome.Unspecified
                ? CreateUnknown("the response has no outcome")
                : new AttemptResult(outcome, body, DecodeDetail(body));
        }

        /// <summary>Classifies a ReadResponse, and gives it the body that the read's own route has.</summary>
        internal static AttemptResult FromReadResponse(JsonObject response)
        {
            if (DecodeDetail(response) is Error detail) return FromDetail(detail, response);
            var body = response.Values.OfType<JsonObject>().First();
            if (response.GetValue(ConsistencyToken.FieldName) is string token) body[ConsistencyToken.FieldName] = token;
            return new AttemptResult(Outcome.Ok, body);
        }

        /// <summary>Classifies the error of a read or a stream. Every refusal has a retry_after_ms.</summary>
        internal static AttemptResult FromDetail(Error detail, JsonObject? body = null) =>
            new AttemptResult(detail.Code == "unknown" ? Outcome.Unknown : detail.RetryAfterMs > 0 ? Outcome.Refused : Outcome.Error, body, detail);

        private static Error? DecodeDetail(JsonObject body) =>
            body.GetValue("error") is JsonObject error ? Codecs.Error.Decode(error) : null;
    }
}
