using System;
using System.Linq;
using System.Net;
using System.Net.Http;
using System.Net.Http.Headers;
using System.Net.Security;
using System.Security.Cryptography.X509Certificates;
using System.Threading;
using System.Threading.Tasks;

namespace Sunreach
{
    /// <summary>Owns the connections, and sends authenticated HTTP/1.1 requests.</summary>
    internal sealed class Transport : IDisposable
    {
        private static readonly TimeSpan AttemptTimeoutMargin = TimeSpan.FromSeconds(1);
        // Exceeds the resolution of the Date header and the delay of a response, and is less than a key may be ahead.
        private static readonly TimeSpan MaxClockError = TimeSpan.FromMinutes(1);

        private readonly HttpClient _http;
        private readonly CancellationTokenSource _lifetime = new CancellationTokenSource();
        private long _clockOffsetTicks;

        internal Transport(ClientOptions options)
        {
            Options = options;
            Stalls = options.Endpoints.Select((_, index) => new StallWatcher(this, index)).ToArray();
            Endpoints = new EndpointSelector(Stalls.Length, index => Stalls[index].ProbeEndpointAsync(), index => Stalls[index].NotifySubscribers());
            _http = new HttpClient(options.HttpHandler ?? CreateHandler(options.RootCertificate), disposeHandler: options.HttpHandler == null)
            {
                Timeout = Timeout.InfiniteTimeSpan,
            };
            foreach (var endpoint in options.Endpoints)
            {
                // By default Mono opens two connections to a node, which two streams would occupy.
                var servicePoint = ServicePointManager.FindServicePoint(new Uri(endpoint));
                (servicePoint.ConnectionLimit, servicePoint.UseNagleAlgorithm) = (int.MaxValue, false);
            }
        }

        internal ClientOptions Options { get; }
        internal EndpointSelector Endpoints { get; }
        /// <summary>Has the watcher of each endpoint.</summary>
        internal StallWatcher[] Stalls { get; }
        /// <summary>Is cancelled by Dispose.</summary>
        internal CancellationToken Lifetime => _lifetime.Token;
        /// <summary>What the nodes' clocks are ahead of this device's, to within MaxClockError.</summary>
        internal TimeSpan ClockOffset => TimeSpan.FromTicks(Interlocked.Read(ref _clockOffsetTicks));

        /// <summary>Returns the timeout of one attempt at call, times factor. A watch's wait stays, so as to fit the call's timeout.</summary>
        internal TimeSpan GetAttemptTimeout(Call call, double factor = 1)
        {
            var timeoutMs = Options.AttemptTimeout?.TotalMilliseconds * factor ??
                call.ServerWait.TotalMilliseconds * (call.IsWatch ? 1 : factor) + AttemptTimeoutMargin.TotalMilliseconds * factor;
            return timeoutMs > int.MaxValue ? Timeout.InfiniteTimeSpan : TimeSpan.FromMilliseconds(timeoutMs);
        }

        internal async Task<string> GetTokenAsync(CancellationToken cancellationToken)
        {
            var token = Options.TokenProvider == null
                ? Options.Token!
                : await Timing.WaitAsync(Options.TokenProvider(cancellationToken), cancellationToken).ConfigureAwait(false);
            cancellationToken.ThrowIfCancellationRequested();
            return token.Trim();
        }

        /// <summary>Returns once the headers have arrived, because a stream's body may never end.</summary>
        internal async Task<HttpResponseMessage> SendAsync(
            int endpointIndex, string token, string path, RequestBody? body, bool isBulk, CancellationToken cancellationToken)
        {
            var request = new HttpRequestMessage(body == null ? HttpMethod.Get : HttpMethod.Post, Options.Endpoints[endpointIndex] + path)
            {
                Content = body,
                Headers = { Authorization = new AuthenticationHeaderValue("Bearer", token), ExpectContinue = false },
            };
            if (isBulk) request.Headers.Add("Sunreach-Bulk", "true");
            var response = await _http.SendAsync(request, HttpCompletionOption.ResponseHeadersRead, cancellationToken).ConfigureAwait(false);
            Endpoints.RecordResponse(endpointIndex, isImpaired: response.Headers.Contains("Sunreach-Impaired"));
            if (Stalls.Length > 1 && response.Headers.TryGetValues("Sunreach-Node", out var values) && uint.TryParse(values.First(), out var nodeId))
            {
                Stalls[endpointIndex].RecordNodeId(nodeId);
            }
            if (response.Headers.Date - DateTimeOffset.UtcNow is TimeSpan offset && (offset - ClockOffset).Duration() > MaxClockError)
            {
                Interlocked.Exchange(ref _clockOffsetTicks, offset.Ticks);
            }
            return response;
        }

        public void Dispose()
        {
            _lifetime.Cancel();
            _http.Dispose();
        }

        private static HttpClientHandler CreateHandler(X509Certificate2? root)
        {
            var handler = new HttpClientHandler { AllowAutoRedirect = false, UseCookies = false, UseProxy = false };
            if (root != null)
            {
                handler.ServerCertificateCustomValidationCallback = (_, certificate, _, errors) =>
                    (errors & ~SslPolicyErrors.RemoteCertificateChainErrors) == 0 && IsIssuedBy(certificate, root);
            }
            return handler;
        }

        private static bool IsIssuedBy(X509Certificate2 certificate, X509Certificate2 root)
        {
            // .NET Standard 2.1 has no custom trust store, so the chain may end anywhere, and its end is compared.
            using var chain = new X509Chain();
            chain.ChainPolicy.ExtraStore.Add(root);
            chain.ChainPolicy.RevocationMode = X509RevocationMode.NoCheck;
            chain.ChainPolicy.VerificationFlags = X509VerificationFlags.AllowUnknownCertificateAuthority;
            return chain.Build(certificate) && chain.ChainElements[^1].Certificate.RawData.SequenceEqual(root.RawData);
        }
    }
}
