package credentials_test

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/platform/credentials"
)

const peerName = "node.sunreach.internal"

func issueFiles(t *testing.T) credentials.Files {
	files := credentials.NewFiles(t.TempDir())
	authority, err := credentials.CreateAuthority(t.TempDir())
	if err == nil {
		err = authority.IssueNodeFiles(files, peerName, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func runHandshake(clientFiles, serverFiles credentials.Files) error {
	clientConfig, clientError := clientFiles.LoadPeerConfig(peerName)
	serverConfig, serverError := serverFiles.LoadPeerConfig(peerName)
	if err := errors.Join(clientError, serverError); err != nil {
		return err
	}
	clientConfig.ServerName, serverConfig.ClientAuth, serverConfig.SessionTicketsDisabled = peerName, tls.RequireAndVerifyClientCert, true
	clientSocket, serverSocket := net.Pipe()
	// The pipe has no buffer, so both ends of a failed handshake can wait to write.
	deadline := time.Now().Add(time.Second)
	serverResult := make(chan error)
	go func() {
		serverResult <- errors.Join(serverSocket.SetDeadline(deadline), tls.Server(serverSocket, serverConfig).Handshake())
	}()
	return errors.Join(clientSocket.SetDeadline(deadline), tls.Client(clientSocket, clientConfig).Handshake(), <-serverResult)
}

func TestPeerCertificatesAreVerifiedWithoutTheWallClock(t *testing.T) {
	files, otherWorldFiles := issueFiles(t), issueFiles(t)
	// The clock of a bubble starts in the year 2000, before the certificates' validity.
	virtualtime.RunTest(t, func(t *testing.T) {
		for range 2 {
			if err := runHandshake(files, files); err != nil {
				t.Errorf("at %v: %v", time.Now(), err)
			}
			if err := runHandshake(files, otherWorldFiles); err == nil {
				t.Errorf("at %v, a certificate of another authority was accepted", time.Now())
			}
			time.Sleep(100 * 365 * 24 * time.Hour)
		}
	})
}
