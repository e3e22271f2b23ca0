package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"cleave/internal/testkit/clustertest"
)

var (
	// Most of these check the 2 s promise under load, which even one plain PostgreSQL misses when it is starved of CPU.
	judgesTime = regexp.MustCompile(`^(test/e2e:|internal/ops/dev(/delay)?:Test.*RoundTrip|examples/shop/judge:|test/finds:TestWaits/|` +
		`internal/move/mover:TestAGroupThatIsNeverWithoutASlowWriterMoves)`)
	// These are among them only by their package.
	judgesNoTime = regexp.MustCompile(`^test/e2e:Test(OutsideLoopback|HidingParameters|NoSecret|AnExistingDatabase|Pgbench|Adopting|` +
		`PollingNotices|RouterFindsAGroup|RouterPausedAcross|Psql|ATeamMoves|TheTutorial)`)

	// The packages whose tests start no cluster get the race detector. node starts whole stores, and replicate is slow enough without it.
	startsClusters = regexp.MustCompile(`cleave/internal/(testkit/clustertest|ops/dev)\b`)
	neverRaced     = []string{"internal/node", "internal/move/replicate", "examples/shop/judge"}
	// One sale through a cluster runs a second time, with it.
	racedSale = test{program{dir: "internal/router", raced: true}, "TestHotRowSellsOutExactly"}
)

// program is the tests of one package.
type program struct {
	dir   string
	raced bool
}

type test struct {
	program
	name string
}

func (t test) String() string {
	if t == racedSale {
		return t.dir + ":" + t.name + "-race"
	}
	return t.dir + ":" + t.name
}

func (t test) timed() bool {
	return judgesTime.MatchString(t.String()) && !judgesNoTime.MatchString(t.String())
}

func (t test) logPath() string { return filepath.Join(outDir, "logs", flat(t.String())+".log") }

func (p program) path() string {
	path, _ := filepath.Abs(filepath.Join(outDir, "bin", flat(p.dir)+map[bool]string{true: ".race"}[p.raced]+".test"))
	return path
}

func flat(name string) string { return strings.NewReplacer("/", "_", ":", ".").Replace(name) }

// build compiles the test programs, or just one package's if prefix begins with its folder and a colon, and lists their tests.
func build(ctx context.Context, prefix string) ([]test, error) {
	programs, err := findPrograms(ctx)
	if err != nil {
		return nil, err
	}
	dir, _, named := strings.Cut(prefix, ":")
	if named && slices.ContainsFunc(programs, func(p program) bool { return p.dir == dir }) {
		programs = slices.DeleteFunc(programs, func(p program) bool { return p.dir != dir })
	}
	if err := compile(ctx, programs); err != nil {
		return nil, err
	}
	lists := make([][]test, len(programs))
	var work errgroup.Group
	work.SetLimit(runtime.GOMAXPROCS(0))
	work.Go(clustertest.ShareBinary)
	for i, p := range programs {
		work.Go(func() (err error) {
			if _, err = output(ctx, ".", "go", "test", "-c", "-vet=off", "-ldflags=-w", fmt.Sprint("-race=", p.raced), "-o", p.path(), "./"+p.dir); err == nil {
				lists[i], err = p.list(ctx)
			}
			return err
		})
	}
	if err := work.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(lists...), os.MkdirAll(filepath.Join(outDir, "logs"), 0o755)
}

func findPrograms(ctx context.Context) ([]program, error) {
	out, err := output(ctx, ".", "go", "list", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}} {{.TestImports}} {{.XTestImports}}{{end}}", "./...")
	programs := []program{racedSale.program}
	for line := range strings.Lines(out) {
		dir, imports, _ := strings.Cut(strings.TrimPrefix(line, "cleave/"), " ")
		programs = append(programs, program{dir, !startsClusters.MatchString(imports) && !slices.Contains(neverRaced, dir)})
	}
	return programs, err
}

// compile fills Go's cache, so that the commands that link the programs do not each compile what they have in common.
func compile(ctx context.Context, programs []program) error {
	dirs := map[bool][]string{}
	for _, p := range programs {
		dirs[p.raced] = append(dirs[p.raced], "./"+p.dir)
	}
	var work errgroup.Group
	for raced, dirs := range dirs {
		work.Go(func() error {
			_, err := output(ctx, ".", "go", append([]string{"list", "-export", "-test", "-deps", fmt.Sprint("-race=", raced)}, dirs...)...)
			return err
		})
	}
	return work.Wait()
}

func (p program) list(ctx context.Context) (tests []test, err error) {
	pattern := "^(Test|Fuzz|Example)"
	if p == racedSale.program {
		pattern = "^" + racedSale.name + "$"
	}
	out, err := output(ctx, p.dir, p.path(), "-test.list", pattern)
	names := strings.Fields(out)
	if err == nil && p.dir == "test/finds" {
		names, err = p.withScripts(ctx, names)
	}
	if err == nil && p == racedSale.program && len(names) == 0 {
		err = fmt.Errorf("%s has no %s", p.dir, racedSale.name)
	}
	for _, name := range names {
		tests = append(tests, test{p, name})
	}
	return tests, err
}

// withScripts puts each script in the place of the two tests that run them all.
func (p program) withScripts(ctx context.Context, names []string) ([]string, error) {
	all := regexp.MustCompile(`^Test(Answers|Waits)$`)
	out, err := output(ctx, p.dir, p.path(), "-test.run", all.String(), "-names")
	return append(slices.DeleteFunc(names, all.MatchString), regexp.MustCompile(`(?m)^Test.*`).FindAllString(out, -1)...), err
}

func output(ctx context.Context, dir, name string, args ...string) (string, error) {
	var stderr strings.Builder
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir, cmd.Stderr = dir, &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%.200s: %w\n%s", cmd, err, &stderr)
	}
	return string(out), nil
}
