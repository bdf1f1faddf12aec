//go:build !unix

package durable

import "io/fs"

func copyOwner(string, fs.FileInfo) {}
