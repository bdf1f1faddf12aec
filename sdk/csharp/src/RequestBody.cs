using System.IO;
using System.Net;
using System.Net.Http;
using System.Net.Http.Headers;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace Sunreach
{
    /// <summary>A body that a handler can send at most once, and that knows whether it has been sent.</summary>
    internal sealed class RequestBody : HttpContent
    {
        private readonly byte[] _bytes;
        private int _claimCount;

        internal RequestBody(JsonObject json)
        {
            _bytes = Encoding.UTF8.GetBytes(json.ToString());
            Headers.ContentType = new MediaTypeHeaderValue("application/json");
        }

        /// <summary>Returns true if no handler has read the body. None can afterwards.</summary>
        internal bool TryClaim() => Interlocked.Increment(ref _claimCount) == 1;

        protected override Task SerializeToStreamAsync(Stream stream, TransportContext? context) => TryClaim()
            ? stream.WriteAsync(_bytes, 0, _bytes.Length)
            : throw new IOException("the request body has already been sent or abandoned");

        protected override bool TryComputeLength(out long length)
        {
            length = _bytes.Length;
            return true;
        }
    }
}
