package dev.payoutdb.storage.kv;

import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ChecksumType;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.WriteOptions;

/** The native option objects of one store. Two memtables and the block cache take 40 MiB, and each memtable one write more. */
final class RocksOptions implements AutoCloseable {
    /** Pinned, so that an upgrade of the library does not change the stored format. */
    private static final int TABLE_FORMAT_VERSION = 7;

    private static final long MEMTABLE_BYTES = 12L << 20;
    private static final long BLOCK_CACHE_BYTES = 16L << 20;
    private static final long TUNED_MEMTABLE_BYTES = 64L << 20;
    private static final long TUNED_BLOCK_CACHE_BYTES = 64L << 20;
    private static final long BASE_LEVEL_BYTES = 48L << 20;
    private static final long FILE_BYTES = 32L << 20;

    private final LRUCache blockCache;
    private final BloomFilter bloomFilter = new BloomFilter(10);
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final SstPartitionerFixedPrefixFactory tablePartitioner = new SstPartitionerFixedPrefixFactory(1);
    private final CompressionOptions compressionOptions = new CompressionOptions();
    private final Options databaseOptions = new Options();

    RocksOptions() {
        this(false);
    }

    /**
     * @param isTuned selects universal compaction and 152 MiB more memory. That saves a third of the CPU time of a node whose payouts
     *     are in RocksDB. With row files, RocksDB has too little work for that to pay. See journal/row-files.md.
     */
    RocksOptions(boolean isTuned) {
        blockCache = new LRUCache(isTuned ? TUNED_BLOCK_CACHE_BYTES : BLOCK_CACHE_BYTES, 4, false, 0.5);
        // Indexes and filters count against the cache. They are partitioned, so that a miss loads only 4 KiB.
        BlockBasedTableConfig tableConfig = new BlockBasedTableConfig()
                .setFormatVersion(TABLE_FORMAT_VERSION)
                .setChecksumType(ChecksumType.kXXH3)
                .setBlockCache(blockCache)
                .setFilterPolicy(bloomFilter)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true)
                .setPinL0FilterAndIndexBlocksInCache(true);
        databaseOptions
                .setCreateIfMissing(true)
                // RocksDB promises to recover a prefix of the writes without a log only with this option.
                .setAtomicFlush(true)
                .setTableFormatConfig(tableConfig)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setCompactionStyle(isTuned ? CompactionStyle.UNIVERSAL : CompactionStyle.LEVEL)
                .setWriteBufferSize(isTuned ? TUNED_MEMTABLE_BYTES : MEMTABLE_BYTES)
                .setMaxWriteBufferNumber(2)
                // Each file of level 0 spans all tables, so that its compaction rewrites the whole next level.
                .setLevel0FileNumCompactionTrigger(8)
                // So that level stays small. Below it, a file has rows of one table, and new key ranges move down
                // without a rewrite.
                .setMaxBytesForLevelBase(BASE_LEVEL_BYTES)
                .setTargetFileSizeBase(FILE_BYTES)
                .setSstPartitionerFactory(tablePartitioner)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMemtableWholeKeyFiltering(true)
                .setAllowConcurrentMemtableWrite(false)
                // One flush and one compaction, and two more compactions only when that one falls behind.
                .setMaxBackgroundJobs(4)
                .setMaxFileOpeningThreads(1)
                .setBytesPerSync(1 << 20)
                // The default preallocates tens of MiB for each store's manifest and unused write-ahead log.
                .setAllowFAllocate(false)
                // A failed flush must stay an error, and not be retried in the background.
                .setMaxBgErrorResumeCount(0)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(1 << 20)
                .setKeepLogFileNum(2);
    }

    /** Beside row files, most bytes are lists of idempotency keys. LZ4 cannot compress UUIDs, and Zstandard halves them. */
    void enableZstandard() {
        databaseOptions
                .setCompressionPerLevel(List.of(CompressionType.NO_COMPRESSION, CompressionType.ZSTD_COMPRESSION))
                .setCompressionOptions(compressionOptions.setLevel(1));
    }

    Options getDatabaseOptions() {
        return databaseOptions;
    }

    WriteOptions getWriteOptions() {
        return writeOptions;
    }

    @Override
    public void close() {
        databaseOptions.close();
        compressionOptions.close();
        writeOptions.close();
        tablePartitioner.close();
        bloomFilter.close();
        blockCache.close();
    }
}
