package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// Files are the paths of a node's certificates: the [tls] table of node.toml.
type Files struct {
	AuthorityFile       string `toml:"authority_file"`
	PeerCertificateFile string `toml:"peer_certificate_file"`
	PeerKeyFile         string `toml:"peer_key_file"`
	// The API certificate may come from a public authority instead, for browsers.
	APICertificateFile string `toml:"api_certificate_file"`
	APIKeyFile         string `toml:"api_key_file"`
}

// NewFiles returns the default file names in directory.
func NewFiles(directory string) Files {
	return Files{
		AuthorityFile:       filepath.Join(directory, AuthorityFileName),
		PeerCertificateFile: filepath.Join(directory, "peer.crt"),
		PeerKeyFile:         filepath.Join(directory, "peer.key"),
		APICertificateFile:  filepath.Join(directory, "api.crt"),
		APIKeyFile:          filepath.Join(directory, "api.key"),
	}
}

// ListPaths returns a pointer to each path.
func (f *Files) ListPaths() []*string {
	return []*string{&f.AuthorityFile, &f.PeerCertificateFile, &f.PeerKeyFile, &f.APICertificateFile, &f.APIKeyFile}
}

// LoadPeerConfig returns the mutual TLS configuration for both ends of peer
// connections. It checks that the authority signed the certificate for peerName.
func (f *Files) LoadPeerConfig(peerName string) (*tls.Config, error) {
	config, err := loadConfig(f.PeerCertificateFile, f.PeerKeyFile)
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(f.AuthorityFile)
	if err != nil {
		return nil, fmt.Errorf("tls.authority_file: %w", err)
	}
	config.RootCAs = x509.NewCertPool()
	if !config.RootCAs.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("tls.authority_file=%q does not contain a PEM certificate", f.AuthorityFile)
	}
	// A node learns its cell's time over these connections, so its own clock, which may be wrong by
	// any amount, must not prevent them. All of a world's certificates end with its authority's.
	own := config.Certificates[0].Leaf
	config.Time = func() time.Time { return own.NotAfter }
	if _, err := own.Verify(x509.VerifyOptions{Roots: config.RootCAs, DNSName: peerName, CurrentTime: config.Time()}); err != nil {
		return nil, fmt.Errorf("tls.peer_certificate_file=%q: %w", f.PeerCertificateFile, err)
	}
	config.ClientCAs, config.MinVersion = config.RootCAs, tls.VersionTLS13
	return config, nil
}

// LoadAPIConfig returns the server configuration for clients' connections.
func (f *Files) LoadAPIConfig() (*tls.Config, error) {
	return loadConfig(f.APICertificateFile, f.APIKeyFile)
}

func loadConfig(certificatePath, keyPath string) (*tls.Config, error) {
	pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, fmt.Errorf("load certificate %q and key %q: %w", certificatePath, keyPath, err)
	}
	// Full-size records from the start save system calls on batch traffic.
	return &tls.Config{Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true}, nil
}
