package router

import (
	"fmt"
	"net/netip"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
)

// supplyAddress answers inet_client_addr and inet_client_port, since a store's client is the router.
func (s *session) supplyAddress(r *request) error {
	if !r.State.AsksAddress || !runsQuery(r) || r.Kind == analyze.DDL && r.Inner == 0 {
		return nil
	}
	client, err := netip.ParseAddrPort(s.client.RemoteAddr().String())
	if err != nil {
		return err
	}
	answers := map[string]string{
		"inet_client_addr": fmt.Sprintf("'%s'::pg_catalog.inet", client.Addr().Unmap().WithZone("")),
		"inet_client_port": fmt.Sprintf("'%d'::pg_catalog.int4", client.Port()),
	}
	asked := func(n *pg.Node) string {
		if schema, name := analyze.SplitName(n.GetFuncCall().GetFuncname()); answers[name] != "" && (schema == "" || schema == "pg_catalog") {
			return name
		}
		return ""
	}
	err = s.rewriteTree(r, func(tree *pg.Node) (changed bool, _ error) {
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
	if err == nil && r.State.AsksAddress {
		e := sqlstate.Errorf(sqlstate.Unsupported, "inet_client_addr() or inet_client_port() in a function, default, view or policy would describe the router")
		e.Hint = "Have it read a custom setting, which the client can give with set_config('app.address', host(inet_client_addr()), false)."
		return e
	}
	return err
}
