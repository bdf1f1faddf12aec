package harness

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"
)

const nodeCount = 6

// saveNodeResponse stores the response to path on a node's monitoring port, in a file with the given extension.
func saveNodeResponse(nodeIndex int, path, extension string) {
	response, err := http.Get(fmt.Sprintf("http://127.0.0.1:%d%s", *basePort+10*nodeIndex+3, path))
	var body []byte
	if err == nil {
		body, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	if err == nil {
		err = os.WriteFile(filepath.Join(*outputDirectory, fmt.Sprintf("node%d.%s", nodeIndex+1, extension)), body, 0o644)
	}
	if err != nil {
		log.Printf("save %s of node %d: %v", path, nodeIndex+1, err)
	}
}

// captureProfiles takes 10 s CPU profiles of the nodes and the generator.
func captureProfiles() {
	for index := range nodeCount {
		go saveNodeResponse(index, "/debug/pprof/profile?seconds=10", "pprof")
	}
	if file, err := os.Create(filepath.Join(*outputDirectory, "generator.pprof")); err == nil && pprof.StartCPUProfile(file) == nil {
		time.Sleep(10 * time.Second)
		pprof.StopCPUProfile()
		file.Close()
	}
}

func saveMetrics(suffix string) {
	for index := range nodeCount {
		saveNodeResponse(index, "/metrics", "metrics-"+suffix)
	}
}
