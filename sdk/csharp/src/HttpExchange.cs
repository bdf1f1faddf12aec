using System;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Http;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Sunreach.V1;

namespace Sunreach
{
    /// <summary>One HTTP request and its response, which is read as it arrives. Every failure becomes a result.</summary>
    internal sealed class HttpExchange : IDisposable
    {
        private readonly Transport _transport;
        private readonly Func<HttpTarget> _buildTarget;
        private readonly TimeSpan _headerTimeout;
        private readonly int _endpointIndex;
        private bool _hasToken;
        private RequestBody? _body;
        private HttpResponseMessage? _response;
        private Stream? _stream;
        // The unread bytes are those from _start to _end.
        private byte[] _buffer = new byte[4096];
        private int _start, _end;

        /// <summary>
        /// buildTarget is called after the wait for a token. The client leaves an endpoint that responds to nothing for headerTimeout,
        /// even if the exchange has been cancelled.
        /// </summary>
        internal HttpExchange(Transport transport, Func<HttpTarget> buildTarget, TimeSpan headerTimeout, int? endpointIndex = null) =>
            (_transport, _buildTarget, _headerTimeout, _endpointIndex) = (transport, buildTarget, headerTimeout, endpointIndex ?? transport.Endpoints.GetIndex());

        internal int EndpointIndex => _endpointIndex;
        internal StallWatcher StallWatcher => _transport.Stalls[_endpointIndex];

        /// <summary>Whether the response headers have arrived.</summary>
        internal bool HasResponse => _response != null;

        /// <summary>Makes the request, or all of a batch, bulk work.</summary>
        internal bool IsBulk { get; set; }

        /// <summary>The explanation with which a node has ended the stream after its first message.</summary>
        internal Error? StreamError { get; private set; }

        /// <summary>Sends a unary request. A write's success has an outcome, and that of a read has only its status.</summary>
        internal Task<AttemptResult> ReadResponseAsync(bool isWrite, CancellationToken cancellationToken) =>
            ReadResultAsync(async token =>
            {
                var body = JsonParser.ParseObject(await ReadTextAsync(stopsAtNewline: false, token).ConfigureAwait(false));
                return isWrite ? AttemptResult.FromResponse(body) : new AttemptResult(Outcome.Ok, body);
            }, Timeout.InfiniteTimeSpan, cancellationToken);

        /// <summary>Returns the next message of a streaming RPC, which the first call starts. Any outcome but Ok ends it.</summary>
        internal Task<AttemptResult> ReadMessageAsync(TimeSpan silenceTimeout, CancellationToken cancellationToken) =>
            ReadResultAsync(async token =>
            {
                var line = await ReadTextAsync(stopsAtNewline: true, token).ConfigureAwait(false);
                if (line == "") return AttemptResult.CreateUnknown("the stream ended before its last message");
                var envelope = JsonParser.ParseObject(line);
                if (envelope.GetValue("result") is JsonObject message) return new AttemptResult(Outcome.Ok, message);
                StreamError = (envelope.GetValue("error") as JsonObject)?.GetList("details").OfType<JsonObject>()
                    .Where(detail => detail.GetString("@type").EndsWith("/sunreach.v1.Error", StringComparison.Ordinal))
                    .Select(Codecs.Error.Decode).FirstOrDefault();
                return AttemptResult.CreateUnknown($"the stream ended with {line.TrimEnd()}");
            }, silenceTimeout, cancellationToken);

        /// <summary>Leaves the exchange's endpoint if result says that it cannot answer.</summary>
        internal void RecordResult(AttemptResult result) => _transport.Endpoints.RecordResult(_endpointIndex, result);

        public void Dispose() => _response?.Dispose();

        private async Task<AttemptResult> ReadResultAsync(
            Func<CancellationToken, Task<AttemptResult>> readSuccess, TimeSpan timeout, CancellationToken cancellationToken)
        {
            using var timer = Timing.CreateTimeout(timeout, cancellationToken);
            try
            {
                if (_response == null)
                {
                    var token = await _transport.GetTokenAsync(timer.Token).ConfigureAwait(false);
                    _hasToken = true;
                    var target = _buildTarget();
                    _body = target.Body == null ? null : new RequestBody(target.Body);
                    _transport.Endpoints.RecordRequest(_endpointIndex, _headerTimeout);
                    _response = await _transport.SendAsync(_endpointIndex, token, target.Path, _body, IsBulk, timer.Token).ConfigureAwait(false);
                    _stream = await _response.Content.ReadAsStreamAsync().ConfigureAwait(false);
                }
                if (_response.StatusCode == HttpStatusCode.OK) return await readSuccess(timer.Token).ConfigureAwait(false);
                // An HTTP server sends these before it passes a request on, so they have no outcome.
                if ((int)_response.StatusCode is 414 or 431) return AttemptResult.CreateOversized($"HTTP status {(int)_response.StatusCode}");
                var text = await ReadTextAsync(stopsAtNewline: false, timer.Token).ConfigureAwait(false);
                return AttemptResult.FromResponse(JsonParser.ParseObject(text));
            }
            catch (UriFormatException exception) when (_hasToken) // The endpoint is valid, and the path is escaped.
            {
                return AttemptResult.CreateOversized(exception.Message);
            }
            catch (Exception exception) // Handlers and token providers may throw anything.
            {
                var message = timer.IsCancellationRequested ? "no response before the timeout" : exception.GetBaseException().Message;
                if (_response != null) message += $" (HTTP status {(int)_response.StatusCode})";
                var hasNoEffect = !_hasToken || (_body?.TryClaim() ?? (_response == null && !timer.IsCancellationRequested));
                return hasNoEffect ? AttemptResult.CreateUnavailable(message) : AttemptResult.CreateUnknown(message);
            }
        }

        /// <summary>Returns the rest of the response, or of the line with its newline.</summary>
        private async Task<string> ReadTextAsync(bool stopsAtNewline, CancellationToken cancellationToken)
        {
            var length = 0;
            do
            {
                var newlineIndex = stopsAtNewline ? Array.IndexOf(_buffer, (byte)'\n', _start + length, _end - _start - length) : -1;
                length = (newlineIndex < 0 ? _end : newlineIndex + 1) - _start;
                if (newlineIndex >= 0) break;
            } while (await FillBufferAsync(cancellationToken).ConfigureAwait(false));
            _start += length;
            return Encoding.UTF8.GetString(_buffer, _start - length, length);
        }

        // StreamReader cannot be cancelled in .NET Standard 2.1, so a silent node would keep the connection.
        private async Task<bool> FillBufferAsync(CancellationToken cancellationToken)
        {
            if (_end == _buffer.Length)
            {
                var destination = _start > _buffer.Length / 2 ? _buffer : new byte[2 * _buffer.Length];
                Buffer.BlockCopy(_buffer, _start, destination, 0, _end - _start);
                (_buffer, _start, _end) = (destination, 0, _end - _start);
            }
            var read = _stream!.ReadAsync(_buffer, _end, _buffer.Length - _end, cancellationToken);
            var byteCount = await Timing.WaitAsync(read, cancellationToken).ConfigureAwait(false);
            _end += byteCount;
            return byteCount > 0;
        }
    }
}
