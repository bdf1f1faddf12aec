using System;
using System.Collections.Generic;
using System.Linq;
using System.Net.Http;

namespace Sunreach
{
    /// <summary>The HTTP mapping of an RPC. The instances are generated.</summary>
    internal sealed partial class Route
    {
        internal static readonly Route SendBatch = new Route(HttpMethod.Post, "/v1/batch", null, false);

        private readonly string[] _segments;

        private Route(HttpMethod method, string template, string? queryField, bool takesToken) =>
            (Method, _segments, QueryField, TakesToken) = (method, template.Split('/'), queryField, takesToken);

        internal HttpMethod Method { get; }
        /// <summary>The field of ReadRequest that carries the RPC in a batch, if there is one.</summary>
        internal string? QueryField { get; }
        /// <summary>Whether the request has consistency_token.</summary>
        internal bool TakesToken { get; }

        /// <summary>The fields that the path does not take become the query string of a GET, or the body of a POST.</summary>
        /// <exception cref="ArgumentException">A field of the path is missing or invalid.</exception>
        internal HttpTarget BuildTarget(JsonObject request)
        {
            var path = string.Join("/", _segments.Select(segment => ExpandSegment(segment, request)));
            var remainder = new JsonObject();
            foreach (var (name, value) in request.Where(field => !_segments.Contains($"{{{field.Key}}}")))
            {
                remainder[name] = value;
            }
            if (Method == HttpMethod.Post) return new HttpTarget(path, remainder);
            var parameters =
                from field in remainder
                from value in field.Value as List<object?> ?? new List<object?> { field.Value }
                select $"{field.Key}={(value is string text ? Uri.EscapeDataString(text) : value is true ? "true" : "false")}";
            return new HttpTarget(remainder.Count == 0 ? path : $"{path}?{string.Join("&", parameters)}", null);
        }

        private static string ExpandSegment(string segment, JsonObject request)
        {
            if (!segment.StartsWith('{')) return segment;
            var value = request.GetString(segment[1..^1]);
            // Uri would resolve the last two as relative segments.
            return value is "" or "." or ".."
                ? throw new ArgumentException($"{segment[1..^1]}=\"{value}\" is missing, or cannot be part of a URL path", nameof(request))
                : Uri.EscapeDataString(value);
        }
    }

    /// <summary>An HTTP request without its endpoint. It is a POST if it has a body.</summary>
    internal sealed class HttpTarget
    {
        internal HttpTarget(string path, JsonObject? body) => (Path, Body) = (path, body);

        internal string Path { get; }
        internal JsonObject? Body { get; }
    }
}
