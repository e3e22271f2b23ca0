package replicate

import (
	"fmt"
	"strconv"
	"strings"
)

// snapshot is the text of a pg_snapshot: "xmin:xmax:running,running".
type snapshot string

func (s snapshot) parts() (xmax uint64, running string) {
	_, rest, _ := strings.Cut(string(s), ":")
	bound, running, _ := strings.Cut(rest, ":")
	xmax, _ = strconv.ParseUint(bound, 10, 64)
	return xmax, running
}

// unseen is the condition for the outbox entries that the snapshot does not show.
func (s snapshot) unseen() string {
	xmax, running := s.parts()
	return fmt.Sprintf(`(xid >= '%d' OR xid = ANY ('{%s}'))`, xmax, running)
}

// precedes says that the server had begun fewer transactions at s than at other.
func (s snapshot) precedes(other snapshot) bool {
	a, _ := s.parts()
	b, _ := other.parts()
	return a < b
}
