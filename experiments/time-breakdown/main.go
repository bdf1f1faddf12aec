// Command time-breakdown measures where the machines of a world spend their time, and where its requests wait.
package main

import "github.com/alecthomas/kong"

func main() {
	var commands struct {
		Record    recordCommand    `cmd:"" help:"Print a sample of this machine every 5 s, until the process is stopped."`
		Summarize summarizeCommand `cmd:"" help:"Print the tables of all machines' samples."`
	}
	invocation := kong.Parse(&commands)
	invocation.FatalIfErrorf(invocation.Run())
}
