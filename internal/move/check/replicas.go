package check

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store"
)

const replicaPatience = 5 * time.Second

// readersSQL describes a replica's clients, but for cleave's own connections and its routers'.
const readersSQL = `SELECT pg_is_in_recovery(), ARRAY(
	SELECT DISTINCT format('%s (user %s, from %s)', coalesce(nullif(application_name, ''), 'a client'), usename, coalesce(host(client_addr), 'its own machine'))
	FROM pg_stat_activity WHERE pid IN (SELECT cleave.direct_clients())),
	coalesce(min(sender_host), ''), coalesce(min(sender_port), 0), coalesce(host(inet_server_addr()), '') FROM pg_stat_wal_receiver`

// streamsToSQL says whether a primary has port $1, and a standby on the machine with address $2. $3 says that this reads from its own machine.
const streamsToSQL = `SELECT current_setting('port')::int = $1 AND EXISTS (SELECT FROM pg_stat_replication,
	coalesce(client_addr <<= '127/8' OR client_addr = '::1' OR client_addr = inet_server_addr(), true) beside
	WHERE $3 = beside AND (beside OR host(client_addr) = $2))`

// replica is what one says of itself.
type replica struct {
	standby    bool
	readers    []string
	senderHost string // empty unless it is streaming
	senderPort int
	own        string // its address
}

// streamsFromPrimary is false of one that follows another standby. Nothing names a stream at both its ends, so this goes by addresses.
func (r replica) streamsFromPrimary(ctx context.Context, g *store.Grant) bool {
	streams := net.JoinHostPort(r.senderHost, strconv.Itoa(r.senderPort)) == g.Addr
	beside := r.senderHost == r.own || strings.HasPrefix(r.senderHost, "/") || store.IsLoopback(net.JoinHostPort(r.senderHost, "0"))
	return streams || g.Pool.QueryRow(ctx, streamsToSQL, r.senderPort, r.own, beside).Scan(&streams) == nil && streams
}

// checkReplicas names the readers of the source's read replicas, and returns how many of a store's are among its primary's own standbys.
func (m *move) checkReplicas(ctx context.Context, f *facts) (found int) {
	for _, listed := range f.ReadReplicas() {
		addr := net.JoinHostPort(listed.ConnConfig.Host, strconv.Itoa(int(listed.ConnConfig.Port)))
		r, err := askReplica(ctx, listed.ConnConfig)
		switch {
		case err != nil:
			m.addForStore(Costs, f, "Bring it back, or take it out of read_replicas.", "Its read replica %s does not answer, so its readers are unknown: %v.", addr, err)
		case !r.standby:
			m.addForStore(Costs, f, "Take it out of read_replicas.", "Its read replica %s is no standby.", addr)
		case r.streamsFromPrimary(ctx, f.Last()):
			found++
		}
		for _, reader := range r.readers {
			if f.Store == m.source {
				m.add(Finding{
					Verdict: BlocksFlip, Kind: "replica's reader", Subject: reader,
					Detail: fmt.Sprintf("It is connected to read replica %s, which refuses reads of the group's tables after the flip.", addr),
					Action: "Connect it to a router, with cleave.standby = on.",
				})
			}
		}
	}
	return found
}

func askReplica(ctx context.Context, config *pgx.ConnConfig) (r replica, _ error) {
	ctx, cancel := context.WithTimeout(ctx, replicaPatience)
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return r, err
	}
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, readersSQL).Scan(&r.standby, &r.readers, &r.senderHost, &r.senderPort, &r.own)
	return r, err
}
