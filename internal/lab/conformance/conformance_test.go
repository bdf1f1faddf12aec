package conformance

import (
	"flag"
	"os"
	"testing"
)

var testsAllClients = flag.Bool("all-clients", false, "also test the packages and the other clients, which needs git, npm, dotnet and mono")

// implementation is a client on one runtime.
type implementation struct {
	driver driver
	// needsServiceToken means that the client has only the batch stream, which player tokens may not use.
	needsServiceToken bool
}

var cases = []struct {
	name string
	run  func(*harness)
}{
	{"FinalOutcomes", testFinalOutcomes},
	{"ValuesAreExact", testValuesAreExact},
	{"AbandonKeyNeedsAKey", testAbandonKeyNeedsAKey},
	{"ConcurrentCalls", testConcurrentCalls},
	{"PlayerToken", testPlayerToken},
	{"EveryRead", testEveryRead},
	{"ItemUpdate", testItemUpdate},
	{"Orders", testOrders},
	{"Receipts", testReceipts},
	{"Mail", testMail},
	{"Move", testMove},
	{"LargeInventory", testLargeInventory},
	{"SessionToken", testSessionToken},
	{"ForgedToken", testForgedToken},
	{"MalformedToken", testMalformedToken},
	{"SearchFilters", testSearchFilters},
	{"LeaderboardToken", testLeaderboardToken},
	{"EndedCallIsNotSent", testEndedCallIsNotSent},
	{"WatchEnds", testWatchEnds},
	{"RetriedWatchSendsItsRemainingWait", testRetriedWatchSendsItsRemainingWait},
	{"CancelledCallsLeaveASilentNode", testCancelledCallsLeaveASilentNode},
	{"LostResponses", testLostResponses},
	{"UnknownWriteKeepsItsKey", testUnknownWriteKeepsItsKey},
	{"CancelledWrite", testCancelledWrite},
	{"NoReachableNode", testNoReachableNode},
	{"RefusalDuringCut", testRefusalDuringCut},
	{"RefusalAfterUnknown", testRefusalAfterUnknown},
	{"RefusalAfterPending", testRefusalAfterPending},
	{"StreamResumes", testStreamResumes},
	{"StreamStartsAfterAVersion", testStreamStartsAfterAVersion},
	{"StreamEnds", testStreamEnds},
	{"CancelledExportFails", testCancelledExportFails},
	{"StreamRenewsItsToken", testStreamRenewsItsToken},
	{"StreamLeavesANodeThatMissesARegion", testStreamLeavesANodeThatMissesARegion},
	{"VerdictMovesAWrite", testVerdictMovesAWrite},
	{"PausedNodes", testPausedNodes},
	{"KilledNodes", testKilledNodes},
}

// Each client has a world of its own, because the cases stop nodes and cut links.
func TestConformance(t *testing.T) {
	t.Parallel()
	const csharpDriverPath = "../../../sdk/csharp/conformance/Driver.cs"
	for name, install := range map[string]func(*testing.T) implementation{
		"go": func(*testing.T) implementation { return implementation{driver: startGoClient, needsServiceToken: true} },
		"typescript": func(t *testing.T) implementation {
			requireAllClients(t)
			return implementation{driver: newProcessDriver("node", installNPMProgram(t, readFile(t, "../../../sdk/typescript/dist/conformance/driver.js")))}
		},
		"csharp": func(t *testing.T) implementation {
			return implementation{driver: newProcessDriver("dotnet", installNuGetProgram(t, readFile(t, csharpDriverPath), "net8.0"))}
		},
		// Unity's runtime and class library derive from Mono's.
		"mono": func(t *testing.T) implementation {
			// With its default, hybrid thread suspension, Mono 6.12 hangs in about 1 of 300 starts on a loaded machine.
			const suspendPolicy = "MONO_THREADS_SUSPEND=preemptive"
			return implementation{driver: newProcessDriver("mono", installNuGetProgram(t, readFile(t, csharpDriverPath), "netstandard2.1"), suspendPolicy)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tested, shared := install(t), startWorld(t)
			for _, testCase := range cases {
				t.Run(testCase.name, func(t *testing.T) {
					requireNoError(t, shared.cluster.WaitUntilHealthy(t.Context()))
					testCase.run(newHarness(t, shared, tested, shared.issueToken(t, gameServer)))
				})
			}
		})
	}
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return string(content)
}
