package replicate

import (
	"context"
	"fmt"
	"math/big"
	"strings"

	"github.com/jackc/pgx/v5/pgxpool"
)

// ticks is how the cores that a store may use have spent their time. Work of low priority gives way, and so counts as idle.
type ticks struct{ cores, idle, all float64 }

// readTicks returns nothing for a server that is not on Linux.
func readTicks(ctx context.Context, db *pgxpool.Pool) ticks {
	var stat, allowed string
	_ = db.QueryRow(ctx, `SELECT pg_read_file('/proc/stat'), substring(pg_read_file('/proc/self/status') FROM 'Cpus_allowed:\s*(\S+)')`).Scan(&stat, &allowed)
	return parseTicks(stat, allowed)
}

func parseTicks(stat, allowed string) (t ticks) {
	mask, ok := new(big.Int).SetString(strings.ReplaceAll(allowed, ",", ""), 16)
	if !ok {
		return t
	}
	_, stat, _ = strings.Cut(stat, "\n") // the sum of all cores
	for line := range strings.Lines(stat) {
		var core int
		var user, nice, system, idle, waiting, irq, softIRQ, stolen float64
		if _, err := fmt.Sscanf(line, "cpu%d %f %f %f %f %f %f %f %f", &core, &user, &nice, &system, &idle, &waiting, &irq, &softIRQ, &stolen); err == nil && mask.Bit(core) == 1 {
			t = ticks{t.cores + 1, t.idle + nice + idle + waiting, t.all + user + nice + system + idle + waiting + irq + softIRQ + stolen}
		}
	}
	return t
}

// spareSince is how many cores have been idle beyond those that are kept so. It is negative if fewer have.
func (t ticks) spareSince(was ticks) (cores float64, known bool) {
	if was.cores != t.cores || t.all <= was.all {
		return 0, false
	}
	return t.cores * ((t.idle-was.idle)/(t.all-was.all) - keptIdle), true
}
