package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const modulePath = "github.com/sulvane/sunreach"

// project is a new directory outside the checkout.
type project struct {
	t                   *testing.T
	directory, checkout string
	environment         []string
}

func requireAllClients(t *testing.T) {
	if !*testsAllClients {
		t.Skip("`make test-conformance` runs this, with -all-clients")
	}
}

func newProject(t *testing.T) *project {
	requireAllClients(t)
	checkout, err := filepath.Abs("../../..")
	requireNoError(t, err)
	return &project{t: t, directory: t.TempDir(), checkout: checkout}
}

func (p *project) writeFile(name, content string) (path string) {
	path = filepath.Join(p.directory, name)
	requireNoError(p.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (p *project) runCommand(arguments ...string) string {
	p.t.Helper()
	var diagnostics strings.Builder
	process := exec.CommandContext(p.t.Context(), arguments[0], arguments[1:]...)
	process.Dir, process.Stderr = p.directory, &diagnostics
	process.Env = append(process.Environ(), p.environment...)
	output, err := process.Output()
	if err != nil {
		p.t.Fatalf("%v: %v\n%s%s", arguments, err, output, &diagnostics)
	}
	return strings.TrimSpace(string(output))
}

// installNPMProgram returns the path of a script that imports the packed tarball.
func installNPMProgram(t *testing.T, source string) string {
	p := newProject(t)
	tarball := p.runCommand("npm", "pack", "--silent", "--ignore-scripts", filepath.Join(p.checkout, "sdk/typescript"))
	p.writeFile("package.json", `{"type": "module"}`)
	p.runCommand("npm", "install", "--prefer-offline", "--no-audit", "./"+tarball)
	return p.writeFile("main.js", source)
}

// installNuGetProgram returns the path of an assembly that references the packed package.
func installNuGetProgram(t *testing.T, source, framework string) string {
	p, feed := newProject(t), t.TempDir()
	p.environment = []string{"NUGET_PACKAGES=" + t.TempDir()} // A shared cache would keep an older package of this version.
	p.writeFile("global.json", readFile(t, filepath.Join(p.checkout, "sdk/csharp/global.json")))
	p.runCommand("dotnet", "pack", filepath.Join(p.checkout, "sdk/csharp/src"), "--disable-build-servers", "--artifacts-path", t.TempDir(), "--output", feed)
	p.writeFile("Program.cs", source)
	p.writeFile("Program.csproj", `<Project Sdk="Microsoft.NET.Sdk">
		<PropertyGroup><OutputType>Exe</OutputType><TargetFramework>`+framework+`</TargetFramework><LangVersion>9.0</LangVersion></PropertyGroup>
		<ItemGroup><PackageReference Include="Sulvane.Sunreach" Version="*" /></ItemGroup>
	</Project>`)
	p.runCommand("dotnet", "publish", "--disable-build-servers", "--source", feed, "--output", "output")
	return filepath.Join(p.directory, "output/Program.dll")
}

// installGoProgram returns the path of an executable whose dependency `go get` has
// fetched from a git URL. That URL leads to a new repository with the working tree's files.
func installGoProgram(t *testing.T, source string) string {
	p, repository := newProject(t), t.TempDir()
	p.runCommand("git", "init", "--bare", repository)
	for _, arguments := range [][]string{{"add", "--all"}, {"commit", "--message=Snapshot"}} {
		p.runCommand(append([]string{"git", "-C", p.checkout, "--git-dir", repository, "--work-tree=.",
			"-c", "user.name=Test", "-c", "user.email=test@example.com", "-c", "gc.auto=0"}, arguments...)...)
	}
	commit := p.runCommand("git", "--git-dir", repository, "rev-parse", "HEAD")
	p.environment = []string{
		"GIT_ALLOW_PROTOCOL=file", "GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://" + repository + ".insteadOf", "GIT_CONFIG_VALUE_0=https://" + modulePath,
		"GONOPROXY=" + filepath.Dir(modulePath), "GOSUMDB=off", "GOMODCACHE=" + t.TempDir(), "GOBIN=" + p.directory,
		"GOPROXY=file://" + p.runCommand("go", "env", "GOMODCACHE") + "/cache/download," + p.runCommand("go", "env", "GOPROXY"),
		"GOFLAGS=-modcacherw -trimpath", "CGO_ENABLED=0",
	}
	p.writeFile("main.go", source)
	p.runCommand("go", "mod", "init", "game")
	p.runCommand("go", "get", modulePath+"/client@"+commit)
	p.runCommand("go", "install", ".")
	return filepath.Join(p.directory, "game")
}

func TestInstalledPackageMakesTheReadmePurchaseOnce(t *testing.T) {
	t.Parallel()
	for directory, installProgram := range map[string]func(*testing.T, string) []string{
		"client":         func(t *testing.T, source string) []string { return []string{installGoProgram(t, source)} },
		"sdk/typescript": func(t *testing.T, source string) []string { return []string{"node", installNPMProgram(t, source)} },
		"sdk/csharp": func(t *testing.T, source string) []string {
			return []string{"dotnet", installNuGetProgram(t, source, "net8.0")}
		},
	} {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			t.Parallel()
			p := newProject(t)
			example := regexp.MustCompile("(?s)```(?:go|ts|csharp)\n(.*?)```").FindStringSubmatch(readFile(t, filepath.Join(p.checkout, directory, "README.md")))
			if example == nil {
				t.Fatal("README.md has no example")
			}
			arguments, running := installProgram(t, example[1]), startWorld(t)
			node := running.cluster.GetWorld().ListRegionNodes(0)[0]
			p.environment = []string{
				"SUNREACH_URL=http://" + node.HTTPAddress, "SUNREACH_ADDRESS=" + node.GRPCAddress, "GAME_SERVER_TOKEN=" + running.issueToken(t, gameServer),
			}
			for range 2 {
				expectEqual(t, "output", p.runCommand(arguments...), "paid 75")
				expectEqual(t, "gold of the buyer", running.getGold(t, "europe:42"), 925)
			}
		})
	}
}
