package front

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// supplyAddress answers inet_client_addr and inet_client_port, since a store's client is the router.
func (s *session) supplyAddress(r *state.Request) error {
	if !s.mayAskClient(r) {
		return nil
	}
	client, err := netip.ParseAddrPort(s.client.RemoteAddr().String())
	if err != nil {
		return err
	}
	client = netip.AddrPortFrom(client.Addr().Unmap().WithZone(""), client.Port())
	if !r.State.AsksAddress || r.Kind == analyze.DDL && r.Inner == 0 {
		return s.tellClient(r, client)
	}
	answers := map[string]string{
		"inet_client_addr": fmt.Sprintf("'%s'::pg_catalog.inet", client.Addr()),
		"inet_client_port": fmt.Sprintf("'%d'::pg_catalog.int4", client.Port()),
	}
	asked := func(n *pg.Node) string {
		if schema, name := analyze.SplitName(n.GetFuncCall().GetFuncname()); answers[name] != "" && (schema == "" || schema == "pg_catalog") {
			return name
		}
		return ""
	}
	err = s.RewriteTree(r, func(tree *pg.Node) (changed bool, _ error) {
		analyze.NameResults(tree, asked)
		for _, n := range analyze.Find[*pg.Node](tree) {
			if name := asked(n); name != "" {
				answer, err := analyze.ParseExpression(answers[name])
				if err != nil {
					return false, err
				}
				n.Node, changed = answer.Node, true
			}
		}
		return changed, nil
	})
	if err != nil {
		return err
	}
	return s.tellClient(r, client)
}

const setClientSQL = `SELECT cleave.set_client($1, $2, $3, $4)`

// tellClient gives the client's address and statement to the stored code of every store that the transaction uses.
func (s *session) tellClient(r *state.Request, client netip.AddrPort) error {
	if !s.mayAskClient(r) {
		return nil
	}
	if !s.CanTellBuiltIns(r) {
		if r.State.AsksQuery && r.Alone && !r.Rewritten { // it differs only by its semicolon and comments
			r.Query.SQL, r.Query.Once = r.Sent, true
		}
		if !r.State.AsksAddress || r.Kind == analyze.DDL && r.Inner == 0 {
			return nil
		}
		e := unsupported.ClientAddress.Errorf("inet_client_addr() or inet_client_port() in a function, default, view or policy would describe the router")
		e.Hint = "That takes a transaction that no procedure ends, and cleave's user must be a superuser."
		return e
	}
	s.Tx.AsksLate = s.Tx.AsksLate || r.State.AsksQuery && slices.ContainsFunc(r.Writes, strategy.HasDeferrableTrigger)
	sent, _ := wire.Encode(r.Sent, s.Env.Encoding) // if that has changed since, the store goes by its own text
	s.TellBuiltIns(r, `SELECT cleave.share_client()`,
		wire.Text(setClientSQL, s.Token(), client.Addr().String(), strconv.Itoa(int(client.Port())), sent))
	return nil
}

func (s *session) mayAskClient(r *state.Request) bool {
	switch {
	case r.Kind == analyze.Commit || r.Kind == analyze.SetConstraints: // these run the code of earlier statements
		return s.Tx.AsksLate && !s.Tx.Failed
	case r.Kind == analyze.Fetch:
		return slices.ContainsFunc(s.Tx.Log, func(l state.Logged) bool { return l.Query.SQL == setClientSQL })
	case !state.RunsQuery(r):
		return false
	}
	hidden := r.Opaque || r.Kind == analyze.DDL && !r.NoTransaction
	return r.State.AsksAddress || r.State.AsksQuery || hidden && (s.Tx.View.Catalog.AsksClient || state.Mentions(r, catalog.AsksClient))
}
