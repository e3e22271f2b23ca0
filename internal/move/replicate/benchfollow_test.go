package replicate

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkFollowing measures the CPU of a write before a move, with capture alone, and while the relay follows. It needs local servers.
func BenchmarkFollowing(b *testing.B) {
	for _, rows := range []int{1, 50} {
		b.Run(fmt.Sprint(rows, " a commit"), func(b *testing.B) {
			m := benchMove(b, *benchRows)
			load := writeLoad{rate: *benchRate, pick: broadlySkewed, together: rows}
			servers := []int{m.postmaster(m.owner), m.postmaster(m.follower)}
			measure := func(stage string) {
				read := func() []float64 {
					return []float64{cpuSeconds(b, servers[0], true), cpuSeconds(b, servers[1], true), cpuSeconds(b, os.Getpid(), false)}
				}
				before := read()
				done, _ := load.runFor(m, *benchTime)
				for i, after := range read() {
					b.ReportMetric(1e6*(after-before[i])/float64(done.TotalCount())/float64(rows), "µs-"+stage+"-"+[]string{"owner", "follower", "load+mover"}[i])
				}
			}
			load.runFor(m, *benchTime) // which makes room in the pages
			measure("1-alone")
			m.install()
			measure("2-captured")
			engines["cleave"].copy(m, false)
			load.runFor(m, *benchTime)
			measure("3-followed")
			m.drain()
			m.requireSameSum()
			b.ReportMetric(0, "ns/op")
		})
	}
}

func (m *move) postmaster(p *place) int {
	return int(m.number(p.app, `split_part(pg_read_file('postmaster.pid'), E'\n', 1)`))
}

// cpuSeconds is what a process has used, with or without its children.
func cpuSeconds(b *testing.B, pid int, children bool) (seconds float64) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil { // it has ended
		return 0
	}
	_, rest, _ := strings.Cut(string(stat), ") ")
	times := strings.Fields(rest)[11:13]
	if children {
		times = strings.Fields(rest)[11:15]
		living, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
		require.NoError(b, err)
		for field := range strings.FieldsSeq(string(living)) {
			child, _ := strconv.Atoi(field)
			seconds += cpuSeconds(b, child, false)
		}
	}
	for _, field := range times {
		ticks, _ := strconv.ParseFloat(field, 64)
		seconds += ticks / 100
	}
	return seconds
}
