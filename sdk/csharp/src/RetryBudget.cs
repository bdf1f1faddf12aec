using System;

namespace Sunreach
{
    /// <summary>A token bucket for the retries that would add to an overload: those after an attempt timeout or "overloaded".</summary>
    internal sealed class RetryBudget
    {
        private const double MaxTokenCount = 1000;
        // Bounds the retries of a busy client to a tenth of its goodput.
        private const double TokensPerAnswer = 0.1;
        // Lets a client that gets no answers retry at all.
        private const double TokensPerSecond = 100;

        private readonly object _mutex = new object();
        private double _tokenCount = MaxTokenCount;
        private TimeSpan _refilledAt = Timing.Now;

        internal bool TryTakeToken()
        {
            lock (_mutex)
            {
                var now = Timing.Now;
                AddTokens((now - _refilledAt).TotalSeconds * TokensPerSecond);
                _refilledAt = now;
                if (_tokenCount < 1) return false;
                _tokenCount--;
                return true;
            }
        }

        /// <summary>Each "overloaded" costs one token. An answered retry returns its token, so a backlog drains quickly.</summary>
        internal void RecordAnswer(bool isOverloaded, bool holdsToken)
        {
            lock (_mutex) AddTokens((isOverloaded ? -1 : TokensPerAnswer) + (holdsToken ? 1 : 0));
        }

        private void AddTokens(double count) => _tokenCount = Math.Clamp(_tokenCount + count, 0, MaxTokenCount);
    }
}
