using System;
using System.Collections.Generic;
using System.Net.Http;
using System.Security.Cryptography.X509Certificates;
using System.Threading;
using System.Threading.Tasks;

namespace Sunreach
{
    /// <summary>Configures a <see cref="SunreachClient"/>, which copies it. Endpoints and a token are required.</summary>
    public sealed class ClientOptions
    {
        // Also true in Unity, with either scripting backend.
        private static readonly bool IsMono = typeof(object).Assembly.GetName().Name == "mscorlib";

        private TimeSpan? _timeout;

        /// <summary>The base URLs of nodes of one region, such as "https://europe-1-a.example.com:7402".</summary>
        public List<string> Endpoints { get; set; } = new List<string>();

        /// <summary>The bearer token.</summary>
        public string? Token { get; set; }

        /// <summary>Replaces Token. It is called for each HTTP request, on any thread, and returns an unexpired token.</summary>
        public Func<CancellationToken, Task<string>>? TokenProvider { get; set; }

        /// <summary>
        /// Bounds a call over all of its attempts, and may be Timeout.InfiniteTimeSpan. The default is 10 s, which for a job's call
        /// that waits for capacity counts from the last result of such a call, so that a job of any size can finish.
        /// </summary>
        public TimeSpan Timeout
        {
            get => _timeout ?? TimeSpan.FromSeconds(10);
            set => _timeout = value;
        }

        internal bool HasDefaultTimeout => _timeout == null;

        /// <summary>
        /// The time after which an unanswered request is also sent to another node, if the retry budget allows.
        /// The default is 1 s plus the time that the node may wait for a result.
        /// </summary>
        public TimeSpan? AttemptTimeout { get; set; }

        /// <summary>If set, the only certificate authority that the client trusts. It is not available with HttpHandler, on Mono or in Unity.</summary>
        public X509Certificate2? RootCertificate { get; set; }

        /// <summary>
        /// Whether something below the client may send a write again after losing its response. A refusal then does not prove
        /// that the write had no effect. Set it behind a proxy that repeats POST requests.
        /// </summary>
        public bool ResendsRequests { get; set; }

        /// <summary>Replaces the default handler. The client does not dispose of it.</summary>
        public HttpMessageHandler? HttpHandler { get; set; }

        internal ClientOptions CopyValidated()
        {
            if (Endpoints.Count == 0) throw new ArgumentException("Endpoints is empty");
            if (string.IsNullOrWhiteSpace(Token) && TokenProvider == null) throw new ArgumentException("Token or TokenProvider is required");
            if (RootCertificate != null && HttpHandler != null) throw new ArgumentException("RootCertificate has no effect with HttpHandler");
            if (RootCertificate != null && IsMono)
            {
                throw new PlatformNotSupportedException(
                    "RootCertificate needs an X509Chain that verifies ECDSA, which Mono lacks; add the authority to the system's trust store instead");
            }
            if (AttemptTimeout <= TimeSpan.Zero) throw new ArgumentException($"AttemptTimeout={AttemptTimeout} must be positive");
            foreach (var endpoint in Endpoints)
            {
                if (!Uri.TryCreate(endpoint, UriKind.Absolute, out var url) || !(url.Scheme == "https" || url.Scheme == "http" && url.IsLoopback))
                {
                    throw new ArgumentException($"endpoint \"{endpoint}\" must use https, or http on a loopback address");
                }
            }
            var copy = (ClientOptions)MemberwiseClone();
            copy.Endpoints = Endpoints.ConvertAll(endpoint => endpoint.TrimEnd('/'));
            return copy;
        }
    }
}
