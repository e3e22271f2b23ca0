package catalogedit

// TakeOverSubscription runs in a subscriber, which alone knows what its old subscription has of each table. A first copy that it has yet to make goes
// to the new one, and to delete the old row undoes a copy that is under way. Once a refresh has taken a table away, its changes are skipped.
// It is a format for the old slots, with commas between, and the new subscription.
const TakeOverSubscription = `DO $$ DECLARE old oid[] := ARRAY(SELECT oid FROM pg_subscription WHERE subslotname = ANY ('{%[1]s}') ` +
	`AND subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())); new oid; t regclass; copied bool; filled bool; BEGIN ` +
	`FOR new, t IN SELECT srsubid, srrelid FROM pg_subscription_rel JOIN pg_subscription ON oid = srsubid WHERE subname = '%[2]s' AND old <> '{}' LOOP ` +
	`copied := bool_or(srsubstate NOT IN ('i', 'd')) FROM pg_subscription_rel WHERE srsubid = ANY (old) AND srrelid = t; CONTINUE WHEN copied; ` +
	`EXECUTE format('SELECT EXISTS (TABLE %%s)', t) INTO filled; IF filled AND copied IS NULL THEN ` +
	`RAISE 'table %% is not in the old subscription, and may have missed changes; empty it and run this again, to have it copied afresh', t; END IF; ` +
	`DELETE FROM pg_subscription_rel WHERE srsubid = ANY (old) AND srrelid = t AND srsubstate IN ('i', 'd'); ` +
	`UPDATE pg_subscription_rel SET srsubstate = 'i' WHERE srsubid = new AND srrelid = t AND (FOUND OR copied IS NULL); ` +
	`END LOOP; ALTER SUBSCRIPTION %[2]s ENABLE; END $$;`
