package replicate

import (
	"flag"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"cleave/internal/base/sleep"
)

var benchUncached = flag.Bool("uncached", false, "keep the benchmarks' tables out of the kernel's cache, so that a server has little more memory than its buffers")

// keepUncached drops the clean pages of a local store's files, again and again.
func (m *move) keepUncached(p *place) {
	pattern := m.strings(p.app, `SHOW data_directory`)[0] + "/base/*/[0-9]*"
	go func() {
		for sleep.For(m.t.Context(), 2*time.Second) {
			names, _ := filepath.Glob(pattern)
			for _, name := range names {
				if file, err := os.Open(name); err == nil { // or it has been dropped
					_, _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()
				}
			}
		}
	}()
}
