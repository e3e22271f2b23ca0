-- Publications and subscriptions are each store's own, since their other ends connect to one store. Those of a router's
-- clients are the first store's.

-- Refuses a publication whose subscribers would get cleave's own tables, or not each change of a table.
-- A flip waits for a change of a publication as for a writer, and none may follow its fence.
CREATE FUNCTION cleave.guard_publications() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    added record;
BEGIN
    PERFORM cleave.narrow_publications();
    IF NOT cleave.is_hushed() THEN
        PERFORM pg_advisory_xact_lock_shared(1668050481, group_id) FROM cleave.authority WHERE cleave.owns(group_id);
        IF EXISTS (SELECT FROM cleave.authority WHERE CASE WHEN cleave.epoch(group_id) < 0 THEN NOT cleave.feeds_are_ready(group_id) END) THEN
            RAISE serialization_failure USING MESSAGE = 'tables of this publication are in a flip', HINT = 'Nothing was applied. Try again in the store that owns them.';
        END IF;
    END IF;
    FOR added IN
        SELECT pubname, c.oid::regclass AS relation, c.relnamespace = 'cleave'::regnamespace AS own FROM pg_class c JOIN (
            SELECT prpubid, prrelid FROM pg_publication_rel WHERE cleave.is_recent(xmin)
            UNION ALL
            SELECT pnpubid, t.oid FROM pg_publication_namespace n JOIN pg_class t ON relnamespace = pnnspid WHERE cleave.is_recent(n.xmin)
        ) a (publication, relation) ON c.oid = a.relation AND relkind IN ('r', 'p')
        JOIN pg_publication p ON p.oid = publication
    LOOP
        IF added.own THEN
            RAISE feature_not_supported USING MESSAGE = format('publication %I would publish cleave''s own tables, and stop its subscribers', added.pubname), -- unsupported.Publication
                HINT = 'Use FOR TABLES IN SCHEMA with your own schemas, or a list of tables.';
        END IF;
        IF EXISTS (SELECT FROM cleave.placements, cleave.coming_group(relation) grp LEFT JOIN cleave.authority a ON a.group_id = grp
            WHERE relation = added.relation AND NOT cleave.owns(grp)
            AND (peer <> '' AND cleave.is_hushed() AND NOT cleave.serves_router()) IS NOT TRUE) -- as a mover readies one for a flip
        THEN
            RAISE feature_not_supported USING -- unsupported.NotOwned
                MESSAGE = format('store "%s" does not own table %s, so it cannot publish it', (SELECT store FROM cleave.meta), added.relation),
                HINT = 'Connect to the store that owns it with cleave psql STORE, publish it there, and subscribe there.';
        END IF;
    END LOOP;
END $$;

-- Takes tables whose children are in other stores, and so in other feeds. A subscriber that has their keys cannot truncate them alone.
CREATE FUNCTION cleave.refuse_published_truncate(parents text[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    sent record;
BEGIN
    FOR sent IN SELECT pubname, parent FROM pg_publication, pg_get_publication_tables(pubname) t, unnest(parents) parent
        WHERE pubtruncate AND parse_ident(parent) IN (parse_ident(t.relid::regclass::text), parse_ident(pg_partition_root(t.relid)::text))
    LOOP
        RAISE feature_not_supported USING -- unsupported.Unpublished
            MESSAGE = format('publication %I would send the TRUNCATE of %s without that of its child in another store', sent.pubname, sent.parent), HINT = 'Use DELETE.';
    END LOOP;
END $$;
