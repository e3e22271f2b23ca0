-- In the first store: the stores in which a group's last moves have not been tidied up. A row is written before a move is
-- unpaired, and stays until that store's capture and copy are gone and the foreign keys are restored. Meanwhile the group
-- keeps its tables, and cleave cannot be removed.
CREATE TABLE cleave.leftovers (
    group_id int,
    store    text,
    stamp    bigint NOT NULL DEFAULT nextval('cleave.stamps'), -- changes when another move ends
    PRIMARY KEY (group_id, store)
);
