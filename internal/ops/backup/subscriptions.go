package backup

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/literal"
)

// Subscriptions come back disabled, as from pg_dump. Its text would not do: it has the options of the store's version, which may be newer than the database's.

// subscriptionsSQL gives each one's name, and the element of subscribeSQL's argument. Its newer options are those that version 15 lacks.
const subscriptionsSQL = `
	SELECT subname::text, jsonb_build_object(
		'name', quote_ident(subname), 'owner', subowner::regrole, 'comment', obj_description(s.oid, 'pg_subscription'),
		'create', format('CREATE SUBSCRIPTION %I CONNECTION %L PUBLICATION %s WITH (connect = false, slot_name = %L, synchronous_commit = %L, binary = %s, two_phase = %s, disable_on_error = %s',
			subname, subconninfo, (SELECT string_agg(quote_ident(name), ', ') FROM unnest(subpublications) name), coalesce(subslotname, 'none'),
			subsynccommit, subbinary::text, (subtwophasestate <> 'd')::text, subdisableonerr::text),
		'older', ', streaming = ' || (substream::text NOT IN ('f', 'false')),
		'newer', concat(', streaming = ', CASE substream::text WHEN 'p' THEN 'parallel' WHEN 't' THEN 'true' WHEN 'f' THEN 'false' ELSE substream::text END,
			', origin = ' || quote_literal(nullif(j ->> 'suborigin', 'any')), ', password_required = ' || nullif(j ->> 'subpasswordrequired', 'true'),
			', run_as_owner = ' || nullif(j ->> 'subrunasowner', 'false'), ', failover = ' || nullif(j ->> 'subfailover', 'false')))::text
	FROM pg_subscription s JOIN pg_database d ON d.oid = subdbid, to_jsonb(s) j WHERE datname = current_database() ORDER BY 1`

// subscribeSQL lets no subscription cost anything else.
const subscribeSQL = `
DECLARE
    one jsonb;
BEGIN
    FOR one IN SELECT jsonb_array_elements(%s) LOOP
        BEGIN
            BEGIN
                EXECUTE concat(one ->> 'create', one ->> 'newer', ')');
            EXCEPTION WHEN syntax_error THEN
                EXECUTE concat(one ->> 'create', one ->> 'older', ')');
                RAISE WARNING 'subscription %% comes from a newer PostgreSQL, where it had%%', one ->> 'name', ltrim(one ->> 'newer', ',');
            END;
            EXECUTE format('COMMENT ON SUBSCRIPTION %%s IS %%L', one ->> 'name', one ->> 'comment');
            BEGIN
                EXECUTE format('ALTER SUBSCRIPTION %%s OWNER TO %%s', one ->> 'name', one ->> 'owner');
            EXCEPTION WHEN insufficient_privilege OR undefined_object THEN
                RAISE WARNING 'subscription %% belongs to you, and not to %%: %%', one ->> 'name', one ->> 'owner', SQLERRM;
            END;
        EXCEPTION WHEN OTHERS THEN
            PERFORM set_config('restore.failed', format(E'%%s\nCREATE SUBSCRIPTION %%s: %%s', current_setting('restore.failed', true), one ->> 'name', SQLERRM), false);
        END;
    END LOOP;
END`

// subscriptions returns the part of the script that makes every store's.
func (m moment) subscriptions(ctx context.Context, sum *Summary) (string, error) {
	var names, all []string
	for _, src := range m {
		var exist, readable bool
		err := src.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_subscription JOIN pg_database d ON d.oid = subdbid WHERE datname = current_database()),
			has_table_privilege('pg_subscription', 'SELECT')`).Scan(&exist, &readable)
		if err != nil {
			return "", err
		} else if exist && !readable {
			sum.warn("the subscriptions of store %s are left out, because only a superuser may read them", src.store.Name)
		}
		if !exist || !readable {
			continue
		}
		var name, one string
		rows, _ := src.conn.Query(ctx, subscriptionsSQL)
		if _, err := pgx.ForEachRow(rows, []any{&name, &one}, func() error {
			if slices.Contains(names, name) {
				sum.warn("subscription %s of store %s is left out, because another store has one of that name", name, src.store.Name)
			} else {
				names, all = append(names, name), append(all, one)
			}
			return nil
		}); err != nil {
			return "", err
		}
	}
	if all == nil {
		return "", nil
	}
	return block(subscribeSQL, literal.Text("["+strings.Join(all, ",")+"]")), nil
}
