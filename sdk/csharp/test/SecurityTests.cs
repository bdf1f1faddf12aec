using System.Net;
using System.Net.Security;
using System.Net.Sockets;
using System.Security.Cryptography;
using System.Security.Cryptography.X509Certificates;

namespace Sunreach.Tests;

internal static class SecurityTests
{
    public static Task PlaintextBeyondLoopbackIsInvalid() =>
        ExpectExceptionAsync<ArgumentException>(Task.Run(() => new MockNodes().CreateClient(options => options.Endpoints = ["http://a.invalid"])));

    public static async Task CertificateNeedsRootNameAndValidity()
    {
        // The two authorities have the same name.
        var (root, otherRoot) = (CreateAuthority(), CreateAuthority());
        ExpectEqual(await IsTrustedAsync(root, IssueCertificate(root, "127.0.0.1", 1)), true);
        ExpectEqual(await IsTrustedAsync(root, IssueCertificate(otherRoot, "127.0.0.1", 1)), false);
        ExpectEqual(await IsTrustedAsync(root, IssueCertificate(root, "127.0.0.2", 1)), false);
        ExpectEqual(await IsTrustedAsync(root, IssueCertificate(root, "127.0.0.1", -1)), false);
    }

    /// <summary>Returns whether a client that trusts root sends a request to a server with certificate.</summary>
    private static async Task<bool> IsTrustedAsync(X509Certificate2 root, X509Certificate2 certificate)
    {
        using var listener = new TcpListener(IPAddress.Loopback, 0);
        listener.Start();
        using var client = new SunreachClient(new()
        {
            Endpoints = { $"https://{listener.LocalEndpoint}" },
            Token = "token",
            RootCertificate = new X509Certificate2(root.RawData),
        });
        _ = client.GetRoutesAsync(new(), Timeout.InfiniteTimeSpan);
        using var connection = await listener.AcceptTcpClientAsync();
        using var stream = new SslStream(connection.GetStream());
        try
        {
            await stream.AuthenticateAsServerAsync(certificate);
            return await stream.ReadAsync(new byte[1]) > 0;
        }
        catch (Exception exception) when (exception is IOException or System.Security.Authentication.AuthenticationException)
        {
            return false;
        }
    }

    private static X509Certificate2 CreateAuthority()
    {
        var request = new CertificateRequest("CN=authority", ECDsa.Create(ECCurve.NamedCurves.nistP256), HashAlgorithmName.SHA256);
        request.CertificateExtensions.Add(X509BasicConstraintsExtension.CreateForCertificateAuthority());
        return request.CreateSelfSigned(DateTimeOffset.UtcNow.AddDays(-3), DateTimeOffset.UtcNow.AddDays(3));
    }

    private static X509Certificate2 IssueCertificate(X509Certificate2 authority, string address, int remainingDays)
    {
        var (key, names) = (ECDsa.Create(ECCurve.NamedCurves.nistP256), new SubjectAlternativeNameBuilder());
        names.AddIpAddress(IPAddress.Parse(address));
        var request = new CertificateRequest("CN=node", key, HashAlgorithmName.SHA256) { CertificateExtensions = { names.Build() } };
        return request.Create(authority, DateTimeOffset.UtcNow.AddDays(-2), DateTimeOffset.UtcNow.AddDays(remainingDays), [1]).CopyWithPrivateKey(key);
    }
}
