ALTER TABLE cleave.catalog ADD regroupings bigint NOT NULL DEFAULT 0;
