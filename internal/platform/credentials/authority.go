// Package credentials creates and loads a world's TLS certificates. Each world
// has its own certificate authority, whose key never reaches a node.
package credentials

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/sulvane/sunreach/internal/base/durable"
)

const (
	// AuthorityFileName is the name of the authority's certificate in any directory.
	AuthorityFileName    = "ca.crt"
	authorityKeyFileName = "ca.key"

	// Certificates are long-lived. Removal from the topology revokes a node's access.
	validity = 10 * 365 * 24 * time.Hour
	// backdating lets a machine with a slow clock accept a new certificate.
	backdating = 24 * time.Hour
)

// Authority signs node certificates.
type Authority struct {
	pair tls.Certificate
}

// CreateAuthority writes a new self-signed authority to directory.
func CreateAuthority(directory string) (*Authority, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Sunreach world authority"},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	err := writeKeyPair(filepath.Join(directory, AuthorityFileName), filepath.Join(directory, authorityKeyFileName), template, nil)
	if err != nil {
		return nil, err
	}
	return LoadAuthority(directory)
}

// LoadAuthority reads the files that CreateAuthority wrote.
func LoadAuthority(directory string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, AuthorityFileName), filepath.Join(directory, authorityKeyFileName))
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority: %w", err)
	}
	return &Authority{pair: pair}, nil
}

// GetCertificatePEM returns the certificate that clients and nodes trust.
func (a *Authority) GetCertificatePEM() []byte { return encodeCertificate(a.pair.Leaf.Raw) }

// IssueNodeFiles writes a node's files: a peer certificate for peerName, and an
// API certificate for the host names and IP addresses in apiHosts.
func (a *Authority) IssueNodeFiles(files Files, peerName string, apiHosts []string) error {
	peer := &x509.Certificate{
		Subject: pkix.Name{CommonName: peerName}, DNSNames: []string{peerName}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	api := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Sunreach API"}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range apiHosts {
		if address := net.ParseIP(host); address != nil {
			api.IPAddresses = append(api.IPAddresses, address)
		} else {
			api.DNSNames = append(api.DNSNames, host)
		}
	}
	return errors.Join(
		writeKeyPair(files.PeerCertificateFile, files.PeerKeyFile, peer, a),
		writeKeyPair(files.APICertificateFile, files.APIKeyFile, api, a),
		writeFile(files.AuthorityFile, a.GetCertificatePEM(), 0o644))
}

// writeKeyPair generates a key and its certificate. A nil issuer means self-signed.
func writeKeyPair(certificatePath, keyPath string, template *x509.Certificate, issuer *Authority) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(validity)
	parent, signingKey := template, any(key)
	if issuer != nil {
		parent, signingKey, template.NotAfter = issuer.pair.Leaf, issuer.pair.PrivateKey, issuer.pair.Leaf.NotAfter
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signingKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return errors.Join(
		writeFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600),
		writeFile(certificatePath, encodeCertificate(certificate), 0o644))
}

func encodeCertificate(certificate []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
}

func writeFile(path string, content []byte, permissions os.FileMode) error {
	if err := durable.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteFile(path, content, permissions)
}
