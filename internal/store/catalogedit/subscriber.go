package catalogedit

import (
	"fmt"
	"strings"
)

// subscriptionsSQL finds the old subscriptions and the new one. Another server may have a slot of the same name, so the
// model for the options is one that shares a table with the new.
const subscriptionsSQL = `here oid := (SELECT oid FROM pg_database WHERE datname = current_database());
	old oid[] := ARRAY(SELECT oid FROM pg_subscription WHERE subslotname = ANY ('{"%[1]s"}') AND subdbid = here);
	new oid := (SELECT oid FROM pg_subscription WHERE subname = '%[2]s' AND subdbid = here);
	model oid := (SELECT s FROM unnest(old) s ORDER BY EXISTS (SELECT FROM pg_subscription_rel a JOIN pg_subscription_rel b USING (srrelid)
		WHERE (a.srsubid, b.srsubid) = (s, new)) DESC, s LIMIT 1);`

// firstCopiesSQL gives the new subscription each first copy that the old has yet to make. To delete the old row undoes a copy that is under way.
// Once a refresh has taken a table away, its changes are skipped.
const firstCopiesSQL = `FOR t IN SELECT srrelid FROM pg_subscription_rel WHERE srsubid = new AND old <> '{}' LOOP
		copied := bool_or(srsubstate NOT IN ('i', 'd')) FROM pg_subscription_rel WHERE srsubid = ANY (old) AND srrelid = t; CONTINUE WHEN copied;
		EXECUTE format('SELECT EXISTS (TABLE %%s)', t) INTO filled;
		IF filled AND copied IS NULL THEN
			RAISE 'table %% is not in the old subscription, and may have missed changes; empty it and run this again, to have it copied afresh', t;
		END IF;
		DELETE FROM pg_subscription_rel WHERE srsubid = ANY (old) AND srrelid = t AND srsubstate IN ('i', 'd');
		UPDATE pg_subscription_rel SET srsubstate = 'i' WHERE srsubid = new AND srrelid = t AND (FOUND OR copied IS NULL);
	END LOOP;`

// optionsSQL copies the options that the subscriber's version has, and that differ, since some take a superuser.
// No command sets two_phase before version 18, and none sets failover within a block. The owner is last, since the caller may then lose its rights.
const optionsSQL = `FOR attribute, option IN SELECT attname, o FROM unnest(
			'{subbinary,substream,subsynccommit,subdisableonerr,suborigin,subrunasowner,subpasswordrequired,subtwophasestate,subfailover,subowner}'::name[],
			'{binary,streaming,synchronous_commit,disable_on_error,origin,run_as_owner,password_required,two_phase,failover,owner}'::text[]) v (a, o)
		JOIN pg_attribute ON attrelid = 'pg_subscription'::regclass AND attname = a LOOP
		EXECUTE format('SELECT nullif(m.%%I::text, n.%%1$I::text) FROM pg_subscription m, pg_subscription n WHERE (m.oid, n.oid) = ($1, $2)', attribute) INTO value USING model, new;
		CONTINUE WHEN value IS NULL;
		IF option = 'owner' THEN
			heir := value::oid;
		ELSIF option = 'failover' THEN
			RAISE WARNING 'for a slot that an external store synchronizes, disable %[2]s, set its failover = true, and enable it';
		ELSIF option = 'two_phase' THEN
			UPDATE pg_subscription SET subtwophasestate = 'p' WHERE oid = new AND subtwophasestate = 'd';
		ELSE
			EXECUTE format('ALTER SUBSCRIPTION "%[2]s" SET (%%s = %%L)', option, CASE value WHEN 't' THEN 'on' WHEN 'f' THEN 'off' WHEN 'p' THEN 'parallel' ELSE value END);
		END IF;
	END LOOP;
	ALTER SUBSCRIPTION "%[2]s" ENABLE;
	IF heir IS NOT NULL THEN EXECUTE 'ALTER SUBSCRIPTION "%[2]s" OWNER TO ' || heir; END IF;`

// TakeOverSubscription returns one line for a subscriber, which alone knows its old subscription. It has a new one, which is disabled
// and named as its slot, go on from those of the old slots. A slot's name has only letters, digits and underscores.
func TakeOverSubscription(oldSlots []string, slot string) string {
	const block = `DO $$ DECLARE ` + subscriptionsSQL + ` t regclass; copied bool; filled bool; attribute name; option text; value text; heir regrole;
		BEGIN ` + firstCopiesSQL + ` ` + optionsSQL + ` END $$;`
	return strings.Join(strings.Fields(fmt.Sprintf(block, strings.Join(oldSlots, `","`), slot)), " ")
}
